# The leads across sites that nobody had run

Component: joins. Status: record.

Each ran on a local cluster with every node a process of its own, and its answers were held to NumPy's or scikit-learn's.

| Lead | What was done | Verdict |
|---|---|---|
| A forged peer | Calls at the partner's port with no certificate, one from another authority, the coordinator's and a lender's, each with four malformed messages | Held: no byte of an answer. But a lender could [keep the others out](1174-one-site-could-crowd-a-partner.md) |
| A forged coordinator | A site was pointed at a listener with another authority's certificate, and with a site's. `ExchangeTest.aForgedDealMovesNoMaskedByte` plays a real one that lies about rows, columns and thresholds | Held: the handshake failed, and no forged deal moved a masked byte |
| Three coordinators, a full store | 42 products of 500 by 500 columns with two lenders, 170 MB through the store of 64. Three leaders were killed, one in mid-build | Held: all within 7e-16. A new leader reused the recent products, and built the evicted ones again |
| The Python client's partner models | Ridge with text, gaps, clipping, equal names and filters on both sides; PCA; correlations; counts; logits | No wrong answer. [One false refusal](1178-a-partners-weight-beside-the-label.md). [The guide](../docs/python.md#a-partners-columns) now lists the calls that cannot span sites |
| A change of schema alone | The partner published the same file with its levels in another order, then its columns, then as at first | Each job had its version's answer. But the partner [forgot the ranges it had served](1175-served-ranges-outlive-a-version.md) |
| A cancel in mid-build | Alone, and with a second analyst waiting for the same product | Held: the stream stopped, or went on for the second. A repeat was right |
| A mark disk that takes no writes | The folder of served ranges was taken away, which fails the same call as a full disk | Held: nothing masked left, the job failed after 122 s, and it ran once the folder was back. The error blamed the link alone, so its hint and the partner's log now name `mark_dir` |
| S6 in mid-build | A lender, and then the partner, withdrew the dataset, raised the threshold to 60, or removed the analyst | Held all six times: `POLICY_DENIED`, and no block or share in that analyst's name from 0.1 s after the change. Another analyst's job on the same product completed |
| P8 | A join, and a slice of one lender, on keys that end at 2^63 - 1, with the lenders' names out of key order | Held: within 4e-15 |

The fuzzer's `joins` found no wrong answer in 1,500 scripts from seed 7310000 before these fixes, nor in 1,200 from 8420000 and 800 from 9530000 after them.
Masked exchange at a site with Spark workers has still not been tried.
