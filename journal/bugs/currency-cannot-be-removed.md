# `symbols apply` could not remove a currency

**Found by.** Independent testing of the operator's tools, by reading.

**Symptom.** Every row without a currency was refused for a symbol that had one.

**Cause.** [An empty cell is refused](symbols-file-resets-valuation.md) if it would reset a value, and an empty cell is the only spelling of no currency.

**Fix.** An `exchange_rate` of 1 beside the empty cell states it explicitly. A row with neither is still refused.

**Test.** `CurrencyRemovalScenarioTest`.
