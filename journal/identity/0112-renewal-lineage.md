# A renewal ends with what it was renewed from

The procedure for a stolen issuer CA restarts the issuer before it revokes the old CA. In between, the thief renewed a minted operator under the new CA, and kept it for a
year. Revoking a stolen certificate had the same hole: its renewal has another key.

| Option | |
|---|---|
| Revoke first | The replica's own certificates are under that CA, and a procedure is no guarantee |
| Renew only under the current CA | Every routine `reissue` would force all workloads to enroll again, and the leaf's hole stays |
| Record each renewal in the log | A write per workload and day, for ever |
| List every earlier key | Unbounded |
| **Name the first key and the earlier CAs in the certificate** | At most five more fingerprints, which the existing revocation check covers |

`revoke-certificate` revokes a certificate's own key and its first key, so any certificate of a series ends the whole series. The fingerprints are organizational
units, because the project has no OID arc. A forged one only adds a reason to refuse its holder.

The thief could also create an enrollment token in that interval. The issuer now refuses tokens from an operator that descends from a replaced CA.
Certificates that were renewed before this change name nothing, so their series starts at their current key.
