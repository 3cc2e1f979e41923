package frontend

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxDiskReadsPerCompany bounds the threads that wait for the disk, and the partial answers that wait with them. A
// further query waits on its worker, and its identity pays for that time.
const maxDiskReadsPerCompany = 32

// errNeedsDisk reports an evaluation that continues after its diskRead.
var errNeedsDisk = fmt.Errorf("%w: a value is not in the page cache", errTurnEnded)

// diskRead is a query that has missed the page cache, and is evaluated apart from the workers.
type diskRead struct {
	// query belongs to the evaluator's decoder. The whole evaluator is idle until outcome is set.
	query   *wire.Query
	company *companyAccount

	outcome *evaluation.Outcome
	err     error
}

// evaluateQuery may return errNeedsDisk. The next call, which must have the same query, then has the outcome.
func (e *evaluator) evaluateQuery(reader *evaluation.Reader, query *wire.Query) (*evaluation.Outcome, error) {
	finished := e.diskRead
	e.diskRead = nil
	if finished != nil && e.request.Reader == reader {
		return finished.outcome, finished.err
	}
	e.request.Reader, e.request.AllowsDisk = reader, false
	outcome, err := e.queries.EvaluateQuery(&e.request, query)
	if !errors.Is(err, evaluation.ErrNeedsDisk) {
		return outcome, err
	}
	company := e.connection.account.company
	e.request.AllowsDisk = true
	if company.diskReadCount.Add(1) > maxDiskReadsPerCompany {
		company.diskReadCount.Add(-1)
		return e.queries.EvaluateQuery(&e.request, query)
	}
	e.diskRead = &diskRead{query: query, company: company}
	return outcome, errNeedsDisk
}

// startDiskRead follows errNeedsDisk. The job may run again before this returns.
func (j *frameJob) startDiskRead() {
	s, e, read, flow := j.connection.server, j.evaluator, j.evaluator.diskRead, j.getAdmittedFlow()
	s.Counters.DiskReadCount.Add(1)
	s.config.Driver.StartDiskRead(func() {
		read.outcome, read.err = e.queries.EvaluateQuery(&e.request, read.query)
		e.queries.EndBatch()
		read.company.diskReadCount.Add(-1)
		s.submitJob(j, flow, nil)
	})
}
