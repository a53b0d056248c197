# The reader of patient tables dropped rows, misread numbers and refused ordinary files

**Found by** an independent test of the data check, by a model.

**Symptom.** Rows of only empty cells were dropped, so 50 missing values of 100 were not reported. Between semicolons, `245.200` was read as 245.2.
Decimal commas were refused, and so were Windows-1252, stray quotes and long text in columns that were not named. An accent crashed the output in an ASCII locale.

**Cause.** The command had a second, simpler reader beside the roster's.

**Fix.** Both use `storage/csv_tables.py`. It finds the header under each delimiter, and gives a number's value under each decimal separator.
The rest of the column decides between two values, or else the error names the line. Undecodable bytes are an error only in a named column.
A last value that is the sum of its column is refused as a row of totals.

**What did not suffice.** Lenient quoting alone lets a stray quote swallow the following rows silently, so a row of several lines is parsed again strictly.
A second test, by a model, found that a blank last line of a single column counted as a patient, and that a patient followed by zeros could be taken for the total.
Blank lines at the end are now ignored, and a total must be the last value, zeros included. It also found that a single column of `1.504` is refused.
That stays: the file has no delimiter to decide it, and a guess misreads `245.200` 1,000-fold without a message.

An independent test of the connectors, by a model, found two files that 0.4.0 had refused and that this reader misread. A title row `Sorted by:,Diagnosis,` was taken for the header,
so the column of physicians was sent. A second row that alone has the names in its columns is now an error. Refusing every such row would refuse a column `edema` with the value `edema`,
and requiring a heading in each column would refuse the index column that pandas writes. A further test found that one label `Hernia` beside a column `Hernia` is refused too.
Requiring that row to have more cells than the first, or as many and no number, was undone: a wide title, or a heading such as `2023`, then sent the wrong column again.
Three rules that compared the row with its neighbors were undone too. Tests by models made each send the wrong column, without a message:

| The row was data if | Counterexample, below the title `By:,Stage` |
|---|---|
| Three rows above it recur below it, with the same kinds of cells and the same texts in the named columns | Three titles such as `Year:,2026,`, and rows with a missing value |
| Also their other texts recur, except for digits | Three titles such as `2024,60,`, and numeric patient IDs |
| All of its other cells recur with other digits, and one is text such as `0.png` | The header `Stage,T1` above values such as `T2` |

Any row of data can also be a title or a header, so the refusal stays (`test_header_below_a_title_is_refused_although_it_resembles_data`, and an expected failure in `tests/known_issues/test_statistics.py`).

Between commas, `245.200` was 245.2 even beside `1.245.200`. The delimiter now decides only if no number of the column contradicts it.

Letting the other columns decide `1.504` was not built: a column of codes such as `250.00` would then make a German count 1,000 times too low, without a message.

**Cost.** A column in which every fraction has three decimals is refused, unless the delimiter is a comma. Empty rows that a spreadsheet leaves below the data
count as missing values; a warning gives their number.

**Test.** `tests/cli/test_patient_table.py`.
