# Five kinds of CSV file are misread with exit code 0

Found by independent testing of bad input.

| File | Cause | Fix |
|---|---|---|
| `5.000` became 5, because a comment or a title had a decimal point | Every cell was sampled for the decimal mark | Only the data rows of columns that may hold numbers are sampled |
| With tabs, an unsettled `1.000` became 1 | Only semicolons triggered the ambiguity check | Every separator but the comma does |
| `1,500,` under a header that ends in `notes` became 1 | The surplus cell was empty | It is refused unless the last column is required; so are three digits as a note after a short number |
| A data row above the header was dropped | Any such row was a title | One that fills three columns and has a number is refused |

**Cost.** A few files that were read correctly are now refused with a message, such as a title whose three cells include a number. **Test.** `AmbiguousCsvTest`.
