# A site announces its currencies

Component: import. Status: superseded in part by [5200](5200-K2-a-site-states-its-currency.md).

**Problem.** Only a draft from several files compared currencies. Real lenders draft alone, so under an agreed schema euros were added to dollars.

| Option | Against |
|---|---|
| A currency in the shared schema | Every schema that is agreed already, or written by hand, has none, so the default stays wrong |
| In the table's footer | Tables are named by their content, so it needs another format of the store |
| **In the list of versions, and from there in the announcement** | The mistake shows at the first job, and not at the import |

The currencies are part of a version's name, since coordinators record an announcement once for each version. Otherwise correcting a sign, with the same numbers, would have changed nothing.
A version without any keeps its name.

We thought of letting `$` agree with every dollar. That would add Canadian dollars to American ones. So it means USD, and an owner who means another writes the code under `units`;
the JDK's locales say which signs may then stand in the cells. Before, any entry under `units` switched the draft's comparison off. Now the draft, a pooled run and a job share one rule (`Currencies`).

**Left.** Plain numbers claim nothing, and two lenders that both write `$` or `kr` are believed.
