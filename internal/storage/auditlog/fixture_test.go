package auditlog

import (
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testBatch is reused, so that recordRead allocates as little as an evaluator.
var testBatch struct {
	sync.Mutex
	audit.ReadBuffer
}

// recordRead records a batch of one query, whose request has no name.
func (r *Recorder) recordRead(now time.Time, reader *membership.Identity, query *wire.Query, answer *wire.ReadAnswer) {
	testBatch.Lock()
	defer testBatch.Unlock()
	testBatch.Reset()
	origin := audit.ReadOrigin{TimeMs: now.UnixMilli(), Reader: reader.ID, Member: reader.Member}
	testBatch.AppendQuery(&origin, query, answer.Rejections)
	r.RecordReads(&testBatch.ReadBuffer)
}
