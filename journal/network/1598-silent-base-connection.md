# A striped link closed although its stripes delivered

**Found by** a model, as a known issue of v0.4.0. On a congested path the stripes can starve the base connection, whose idle timeout closed the whole link.

**Fix.** The idle timeout applies to all connections together, and the base connection alone has three times as long. An end whose base connection is silent sends
empty frames over the stripes, so a link that carries messages in only one direction stays open at both ends. Earlier releases skip those frames.

**Tests.** `TestLinkOutlastsSilentBaseConnectionWhileStripesDeliver` and `TestSilenceClosesStripedLink`.

**Failed attempt.** A keepalive every 250 ms caused feedback frames that filled the stalled base connection, whose write timeout then closed the link.

**Cost.** If only the base connection is lost, bulk messages wait for 4.5 s instead of 1.5 s between replicas, and 9 s instead of 3 s between a gateway and a replica.
The effect on a put beside a slow member was not measured; a review had found this cause to be secondary there.
