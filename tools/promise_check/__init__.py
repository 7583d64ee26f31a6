"""The modules of tools/promise-check. Its checks share no code with the gateway or with the other checkers."""
