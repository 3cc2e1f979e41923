package state

import (
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// meteredBatch counts the work of a batch's reads and writes, for quotas. It retains no argument.
type meteredBatch struct {
	batch     *mvcc.Batch
	workCount int64
	// dataKeys, if not nil, learns of the writes of the block at sequence.
	dataKeys *dataKeyCache
	sequence uint64
}

func (w *meteredBatch) Get(key []byte) ([]byte, error) { return w.AppendValue(nil, key) }

func (w *meteredBatch) AppendValue(buffer, key []byte) (value []byte, err error) {
	value, err = w.batch.AppendValue(buffer, key)
	w.workCount += computeRecordWork(key, value)
	return value, err
}

func (w *meteredBatch) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return w.batch.Scan(start, end, visit)
}

func (w *meteredBatch) setValue(key, value []byte) {
	w.batch.Set(key, value)
	w.countWrite(key, value)
}

func (w *meteredBatch) setRecord(key []byte, record wire.Encodable) {
	w.encodeRecord(key, w.batch.Reserve(key, record.SizeVT()), record)
}

// insertRecord requires that key is absent.
func (w *meteredBatch) insertRecord(key []byte, record wire.Encodable) {
	w.encodeRecord(key, w.batch.ReserveAbsent(key, record.SizeVT()), record)
}

func (w *meteredBatch) encodeRecord(key, value []byte, record wire.Encodable) {
	wire.EncodeInto(value, record)
	w.countWrite(key, value)
}

func (w *meteredBatch) deleteKey(key []byte) {
	w.batch.Delete(key)
	w.countWrite(key, nil)
}

func (w *meteredBatch) countWrite(key, value []byte) {
	w.workCount += computeRecordWork(key, value)
	w.dataKeys.observeWrite(key, w.sequence)
}
