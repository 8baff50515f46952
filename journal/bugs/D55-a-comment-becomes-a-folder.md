# D55. A comment after a path starts the node on an empty folder

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** `data = data # the fast disk` made a folder of that name, and a lone node showed none of its data. An empty file started a lone node that said it was ready.

**Cause.** A properties file has no trailing comments, quotes or variables, and any text is a path.

**Fix.** A value from a file or the environment that bears another format's syntax is refused, unless it is a path that exists. A file with no settings is refused.

**Test.** `SettingsTest#theSyntaxOfAnotherFormatIsRefused` and `#aFileWithNoSettingsIsRefused`.

**Cost, and options that lost.** Cutting the comment off lost: a node that already runs on such a folder would start on an empty one.

**Review.** A separate model review still got an empty folder with `data#fast`, a trailing comma and invisible characters, and a temporary one with `data =`. A list of bad forms cannot be complete, so a path that does not exist now has a list of good characters, and an empty `data` in a file is refused. A key that is given twice stays as documented: the last wins.
