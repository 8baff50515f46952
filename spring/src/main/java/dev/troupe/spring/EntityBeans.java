package dev.troupe.spring;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Topics;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.core.ResolvableType;

/** The beans that declare a kind of entity or topic. */
final class EntityBeans {
  static final List<Class<?>> TYPES =
      List.of(KeepAlive.class, Kept.class, EntityTopics.class, Topics.class);

  private EntityBeans() {}

  /**
   * Their type arguments, such as the {@code Pay} of a {@code KeepAlive<Pay>}. No bean is made for
   * this, so the types are registered before the node hears from any other.
   */
  static Class<?>[] messageTypesIn(ConfigurableListableBeanFactory beans) {
    return TYPES.stream()
        .flatMap(type -> Stream.of(beans.getBeanNamesForType(type, false, false)))
        .filter(beans::containsBeanDefinition)
        .flatMap(name -> argumentsOf(beans.getMergedBeanDefinition(name).getResolvableType()))
        .filter(type -> type.isSealed() || !Modifier.isAbstract(type.getModifiers()))
        .toArray(Class<?>[]::new);
  }

  private static Stream<Class<?>> argumentsOf(ResolvableType type) {
    return Stream.of(type.getGenerics())
        .flatMap(argument -> Stream.concat(Stream.of(argument.toClass()), argumentsOf(argument)));
  }
}
