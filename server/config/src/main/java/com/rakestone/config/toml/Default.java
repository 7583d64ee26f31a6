package com.rakestone.config.toml;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Makes a key optional. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Default {
    /** The default as a TOML value, such as {@code 100}, {@code 'disk'}, {@code []} or <code>{}</code>. */
    String value();
}
