# `restore plan` and `restore approve` replaced any file

**Found by** a model tester (`operator1-10`). With `--output` naming the root key or the source, both commands succeeded and the file was gone.

**Cause.** They wrote unconditionally. Refusing every existing file would break a second plan or approval by the runbook.

**Fix.** Before anything else, they require that an existing output is a plan, or an approval of the same company. The other commands of a company's directory already refused.

**Cost.** None.

**Test.** `TestOutputNeverReplacesAnotherFile`.
