"""The scenarios of tools/check-upgrade."""
