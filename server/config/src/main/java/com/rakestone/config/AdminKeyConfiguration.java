package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;

/**
 * One admin key.
 *
 * @param keyGeneration the generation of the key; earlier generations are revoked
 */
public record AdminKeyConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        String name,
        AdminRole role,
        @Default("1") @Range(min = 1) int keyGeneration) {
    public AdminKeyConfiguration {
        // The name is part of the key's file name.
        if (!name.matches("[\\w.-]{1,24}")) {
            throw new InvalidSettingException(
                    "name", "'" + name + "' must have 1 to 24 letters, digits, dots, hyphens or underscores");
        }
    }
}
