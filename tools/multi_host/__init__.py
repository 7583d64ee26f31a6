"""The modules of tools/multi-host."""
