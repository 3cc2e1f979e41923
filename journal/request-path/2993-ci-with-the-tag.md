# CI with the tag: two scripts and a flaky test

## Problem

CI has to pass as soon as independent requests are the default. Most of its targets had not run with the tag to the end, and two scripts failed ([2860](2860-the-scripts-on-independent-requests.md)).
[2600](2600-the-change-of-the-default.md) lists the results. No failure had its cause in the request path.

## The catch-up over large blocks (known issue 173)

**Symptom.** `TestC8DelayedStatusesDoNotStallCatchUpOverLargeBlocks` takes either 7.2 to 8.1 s or 9.5 to 10.4 s, with a limit of 9 s.

**Wrong guess.** The pacer, which the script is about. It takes about 5.5 s in both traced seeds.

**Cause.** The script drops the first responses, and its delayed statuses raise the timeout of a range to 2.4 s. When the next block's request expires, the failure count doubles the timeout of the other lost requests too.
If those fill the window of the only preferred source, the repeated request waits until they expire, after 4.8 s. The primary is idle, but is not asked.

**Repair, not yet applied.** A request records the failure count at which it was sent, and later failures do not extend its timeout.

| 16 seeds with the tag | Over 9 s | Longest |
|---|---|---|
| Before | 7 | 10.4 s |
| With the repair | 0 | 8.2 s |

## The fetch on a shared link (known issue 74)

**Cause.** In `TestO9FetchOnSharedLinkReplacesNoPrimary`, the first bytes of the primary's response arrive 223 ms after the request, and the fetch interval is 188 ms. So the backup asks a second member.
Two copies need 19 s. After 10 s no source's bytes hold the fetch open, and the backup asks for another copy about every 200 ms.

| Option | Result with the tag |
|---|---|
| None | 6 of 48 seeds fail |
| Any source's bytes hold the fetch open for 10 s from the latest request, instead of the first | One request per 10 s, but the script's put still does not end in 2 minutes. Rejected |
| The first request to the primary for a compact proposal waits two intervals | 1 of 48 seeds fails, and the script passes. Not yet applied |

In the remaining seed the backup first asks another backup. So the last option makes the second copy rarer, and does not close the issue.

**Cost.** A primary that withholds a body delays that backup by four fifths of a timeout instead of two fifths.
`TestO9ArrivingResponseEndsFurtherFetches` then needs requests that are delayed by 500 ms instead of 250 ms, or there is no second request for it to observe.

With both repairs, the simulator's package passes with the tag, and also after the deletion of streams.

## A closed striped link counted its queue as sent

`TestReceiverThatDoesNotReadCausesBackpressure` failed in 33 of 150 runs on four loaded cores, without the tag.
A link's context ends before its `closeErr` is set. In between, closed stripes have no buffered bytes, so `transmitSteps` passed them the queue and counted it. Only the statistics were wrong.
With the context as the loop's condition, none of 150 runs beside those failed.
