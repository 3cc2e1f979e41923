package host_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// operation is the owner of one of read, write and call.
type operation struct {
	read  host.Read
	write host.Write
	call  host.Call

	startTime    time.Time
	isDone       bool
	err          error
	latency      time.Duration
	onCompletion func()
}

func (*operation) IsAbandoned() bool { return false }

func buildGet(key string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: key}}}
}

func buildList() *wire.Query {
	return &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}}
}

// queueRead takes no effects. A timeout of zero sets no deadline.
func (f *fixture) queueRead(session *host.Session, query *wire.Query, timeout time.Duration) *operation {
	o := &operation{startTime: f.now}
	if o.read.Owner, o.read.Message.Query = o, query; timeout > 0 {
		o.read.CallerDeadline = f.now.Add(timeout)
	}
	f.host.StartRead(f.now, session, &o.read, false)
	f.reads = append(f.reads, o)
	return o
}

// cancelReads ends every read of queueRead that is open.
func (f *fixture) cancelReads() {
	for _, o := range f.reads {
		f.host.Cancel(&o.read.Operation)
	}
}

func (f *fixture) startGet(session *host.Session) *operation {
	defer f.applyEffects()
	return f.queueRead(session, buildGet(testKey), 0)
}

func (f *fixture) startWrite(session *host.Session, change *wire.Operation, isCommand bool) *operation {
	defer f.applyEffects()
	o := &operation{startTime: f.now}
	o.write.Owner, o.write.Deadline, o.write.IsCommand = o, f.now.Add(50*time.Second), isCommand
	o.write.Transaction = wire.Encode(&wire.Transaction{Operations: []*wire.Operation{change}})
	f.host.StartWrite(f.now, session, &o.write)
	return o
}

// startPut stores value in the key's metadata, which needs no data key.
func (f *fixture) startPut(session *host.Session, key, value string) *operation {
	update := &wire.UpdateMetadata{Key: key, SetCustomMetadata: []*wire.MetadataEntry{{Name: "value", Value: value}}}
	return f.startWrite(session, &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: update}}, false)
}

func (f *fixture) startRevocation(name string) *operation {
	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/heptad/operator/" + name}}
	return f.startWrite(f.session, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}}, true)
}

// requireValue reads what startPut has stored in testKey.
func (f *fixture) requireValue(expected string) {
	f.t.Helper()
	query := &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}}
	read := f.queueRead(f.session, query, 0)
	f.applyEffects()
	f.requireSuccess(read)
	require.Equal(f.t, expected, f.decodeResult(read).Metadata.CustomMetadata[0].Value)
}

// refuseReads returns a script that refuses each read.
func refuseReads(reason wire.RefusalReason) replicatest.Script {
	return func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			for position := range answer.GetStatementCount() {
				*answer.GetStatement(position) = wire.NewRefusedStatement(reason)
			}
		}
		return reply
	}
}

func (f *fixture) startCalls(session *host.Session, control *wire.RequestControl, members ...int) []*operation {
	var owners []*operation
	defer f.applyEffects()
	var calls []*host.Call
	for _, member := range members {
		o := &operation{startTime: f.now}
		o.call.Owner, o.call.Member = o, member
		owners, calls = append(owners, o), append(calls, &o.call)
	}
	f.host.StartCalls(f.now, session, control, calls...)
	return owners
}

func (f *fixture) startStatus(member int) *operation {
	return f.startCalls(f.session, &wire.RequestControl{Call: &wire.RequestControl_Status{Status: true}}, member)[0]
}

func (f *fixture) startWatchCheck() []*operation {
	return f.startCalls(nil, &wire.RequestControl{WatchCheck: &wire.WatchCheck{FromSequence: 1}}, allMembers...)
}

// startGets starts one get per interval for duration, and does not wait for them.
func (f *fixture) startGets(interval, duration time.Duration) (gets []*operation) {
	for range duration / interval {
		gets = append(gets, f.startGet(f.session))
		f.runFor(interval)
	}
	return gets
}

func (f *fixture) waitForCompletion(operations ...*operation) {
	f.t.Helper()
	endTime := f.now.Add(completionTimeout)
	for index, o := range operations {
		for !o.isDone {
			if !f.runNextEvent(endTime) {
				require.FailNow(f.t, "timeout", "operation %d is open: %s", index, f.host.DescribeMembers())
			}
		}
	}
}

// requireSuccess returns the longest latency.
func (f *fixture) requireSuccess(operations ...*operation) (latency time.Duration) {
	f.t.Helper()
	f.waitForCompletion(operations...)
	for _, o := range operations {
		require.NoError(f.t, o.err)
		latency = max(latency, o.latency)
	}
	return latency
}

func (f *fixture) requireError(o *operation, expected error) {
	f.t.Helper()
	f.waitForCompletion(o)
	require.ErrorIs(f.t, o.err, expected)
}

// requireOpen runs for duration, in which the operation must not complete.
func (f *fixture) requireOpen(o *operation, duration time.Duration) {
	f.t.Helper()
	f.runFor(duration)
	require.False(f.t, o.isDone, "the operation has completed with error %v", o.err)
}

func (f *fixture) decodeResult(o *operation) *wire.QueryResult {
	result, err := wire.DecodeQueryResult(o.read.Result)
	require.NoError(f.t, err)
	return result
}

func countLate(operations []*operation, deadline time.Duration) (lateCount int) {
	for _, o := range operations {
		if o.latency > deadline {
			lateCount++
		}
	}
	return lateCount
}
