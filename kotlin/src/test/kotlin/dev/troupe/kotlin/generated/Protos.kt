package dev.troupe.kotlin.generated

import com.google.protobuf.ByteString
import com.google.protobuf.DescriptorProtos.FileDescriptorSet
import com.google.protobuf.Descriptors.Descriptor
import com.google.protobuf.Descriptors.FieldDescriptor
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType
import com.google.protobuf.Descriptors.FileDescriptor
import com.google.protobuf.DynamicMessage
import java.io.File
import java.nio.file.Path
import kotlin.io.path.readBytes
import kotlin.io.path.writeText
import kotlin.random.Random

/**
 * A `.proto` file from a seed, in two versions, and the Java sources that `protoc` makes of them. The
 * new one moves the classes, renames all fields and constants, and adds some of each among the old.
 */
class Protos(private val random: Random, private val folder: Path) {
  private class Line(val number: Int, val isNew: Boolean, val text: (String) -> String)

  val names = List(3) { "P$it" }

  private val messages = names.mapIndexed { index, name -> name to (1..5).map { line(it, names.take(index)) } }
  private val files = Version.entries.associateWith(::compile)

  val sources = Version.entries.map { folder.resolve("$it/Proto.java").toString() }

  /** A value that a version can make, as a message of the new one. */
  fun sample(name: String, version: Version, random: Random): DynamicMessage =
    DynamicMessage.parseFrom(typeOf(name, Version.NEW), message(typeOf(name, version), random).toByteString())

  private fun typeOf(name: String, version: Version) = files.getValue(version).findMessageTypeByName(name)

  private fun line(number: Int, earlier: List<String>): Line {
    val type = (listOf("int32", "sint64", "double", "bool", "string", "bytes", "Color", "Color") + earlier + earlier).random(random)
    val forms = listOf<(String) -> String>(
      { "$type $it = $number;" },
      { "optional $type $it = $number;" },
      { "repeated $type $it = $number;" },
      { "map<string, $type> $it = $number;" },
      { "oneof one_$it { $type $it = $number; string or_$it = ${number + 10}; }" },
    )
    return Line(number, random.nextInt(3) == 0, forms.random(random))
  }

  private fun compile(version: Version): FileDescriptor {
    val isNew = version == Version.NEW
    folder.resolve("test.proto").writeText(
      """
      syntax = "proto3";
      package test;
      option java_package = "$version";
      option java_outer_classname = "Proto";
      enum Color { ${(0..if (isNew) 2 else 1).joinToString(" ") { "${version}_$it = $it;" }} }
      """ + messages.joinToString("\n") { (name, lines) ->
        "message $name { ${lines.filter { isNew || !it.isNew }.joinToString(" ") { it.text("$version${it.number}".lowercase()) }} }"
      }
    )
    val protoc = File("target/protoc.exe").apply { setExecutable(true) }.absolutePath
    val run = ProcessBuilder(protoc, "--java_out=.", "--descriptor_set_out=types", "test.proto")
      .directory(folder.toFile()).redirectErrorStream(true).start()
    val said = run.inputReader().readText()
    check(run.waitFor() == 0) { said }
    return FileDescriptor.buildFrom(FileDescriptorSet.parseFrom(folder.resolve("types").readBytes()).getFile(0), emptyArray())
  }

  private fun message(type: Descriptor, random: Random): DynamicMessage {
    val builder = DynamicMessage.newBuilder(type)
    for (field in type.fields) {
      when {
        field.isMapField -> builder.setField(field, listOf("", "a").filter { random.nextBoolean() }.map { entry(field.messageType, it, random) })
        field.isRepeated -> builder.setField(field, List(random.nextInt(3)) { value(field, random) })
        random.nextBoolean() -> builder.setField(field, value(field, random))
      }
    }
    return builder.build()
  }

  private fun entry(type: Descriptor, key: String, random: Random) =
    DynamicMessage.newBuilder(type).setField(type.fields[0], key).setField(type.fields[1], value(type.fields[1], random)).build()

  private fun value(field: FieldDescriptor, random: Random): Any =
    when (field.javaType) {
      JavaType.INT -> random.nextInt(-1, 2)
      JavaType.LONG -> listOf(0, Long.MIN_VALUE).random(random)
      JavaType.DOUBLE -> listOf(0.0, -0.0, Double.NaN).random(random)
      JavaType.BOOLEAN -> random.nextBoolean()
      JavaType.STRING -> listOf("", "ä").random(random)
      JavaType.BYTE_STRING -> ByteString.copyFrom(ByteArray(random.nextInt(2)))
      JavaType.ENUM -> field.enumType.values.random(random)
      else -> message(field.messageType, random)
    }
}
