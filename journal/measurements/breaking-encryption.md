# Trying to break encrypted links and the rotation of secrets

2027-01-10. This checks [encrypted-links](../design/operations/encrypted-links.md), by someone who did not write it. Nothing was found.

The handshake, the set of trusted secrets, the inbox and the framing of records were read first. Then the real programs ran on one crowded host:

| Trial | Result |
|---|---|
| A rotation beside paused nodes, a killed memory server, a killed coordinator and values of 300 KB. Twice with an encrypted pool, and twice with a plain one. | All four histories were linearizable, with 265,000 to 426,000 operations each. The longest request took 834 ms. |
| Two memory servers, one of them plain, and a node paused through a whole rotation. | They came back, and all 2,000 keys were right. |
| A caller with the old secret, and one with none. | Both were refused. |

The reading was no cryptographic audit. The packaged units did not run under a booted systemd.
