package dev.troupe.kotlin.generated

import com.google.protobuf.Struct
import dev.troupe.process.TypeName
import java.io.File
import java.net.URLClassLoader
import java.nio.file.Path
import javax.tools.ToolProvider
import kotlin.io.path.writeText
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler

/** Compiles both versions of some records, each into the package of its name. */
fun compile(records: List<Record>, protos: Protos, inKotlin: Boolean, folder: Path): ClassLoader {
  val files = Version.entries.map { version ->
    folder.resolve("$version." + if (inKotlin) "kt" else "java").apply { writeText(Source(version, inKotlin).of(records)) }.toString()
  }
  val libraries = listOf(TypeName::class, Struct::class, Unit::class)
    .joinToString(File.pathSeparator) { Path.of(it.java.protectionDomain.codeSource.location.toURI()).toString() }
  val options = arrayOf("-cp", libraries + File.pathSeparator + folder, "-d", "$folder")
  fun javac(files: List<String>) = ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", *options, *files.toTypedArray())
  fun kotlinc() = K2JVMCompiler().exec(System.err, "-no-stdlib", "-no-reflect", "-jvm-target", "25", *options, *files.toTypedArray()).code
  check(javac(protos.sources) == 0 && (if (inKotlin) kotlinc() else javac(files)) == 0) { "The generated sources do not compile" }
  return URLClassLoader(arrayOf(folder.toUri().toURL()), TypeName::class.java.classLoader)
}

private class Source(val version: Version, val inKotlin: Boolean) {
  fun of(records: List<Record>) =
    """
    package $version;
    import dev.troupe.process.TypeName;
    ${if (inKotlin) "" else "import java.util.*;"}
    @TypeName("Letter") enum ${if (inKotlin) "class" else ""} Letter { ${if (version == Version.NEW) "C, B, A" else "A, B"} }
    @TypeName("Box") ${if (inKotlin) "data class Box<T>(val item: T)" else "record Box<T>(T item) {}"}
    """ + records.joinToString("\n") { "@TypeName(\"${it.name}\") " + if (inKotlin) dataClass(it) else record(it) }

  private fun record(record: Record) =
    "record ${record.name}(${record.fieldsIn(version).joinToString { "${name(it.type)} ${it.name}" }}) {}"

  private fun dataClass(record: Record): String {
    val fields = record.fieldsIn(version)
    val head = "data class ${record.name}(${fields.joinToString { "val ${it.name}: ${name(it.type)}" + (it.argument?.let { n -> " = $n" } ?: "") }})"
    val parameters = fields.joinToString { "${it.name}: ${name(it.type)}" }
    val names = fields.joinToString { it.name }
    return when (record.style) {
      Style.PLAIN -> head
      Style.JVM_RECORD -> "@JvmRecord $head"
      Style.SECOND_CONSTRUCTOR ->
        """$head {
          private constructor($parameters, more: Int) : this(more + $names)
          companion object { fun next($parameters) = ${record.name}($names, 1) }
        }"""
    }
  }

  private fun name(type: Type): String =
    when (type) {
      is Whole -> if (type.isWidened && version == Version.NEW) "Long" else if (inKotlin) "Int" else "Integer"
      Wrapped -> if (version == Version.NEW) "ULong" else "Long"
      Text -> "String"
      Letter -> "Letter"
      Document -> Struct::class.java.name
      is Proto -> "Proto.${type.name}"
      SortedWords -> "java.util.SortedSet<String>"
      is BoxOf -> "Box<${name(type.item)}>"
      is OptionalOf -> "java.util.Optional<${name(type.item)}>"
      is ListOf -> "List<${name(type.item)}>"
      is SetOf -> "Set<${name(type.item)}>"
      is MapOf -> "Map<${name(type.key)}, ${name(type.item)}>"
      is Record -> type.name
    }
}
