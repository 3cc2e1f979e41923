package state

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/state/layered"
)

// meteredBatch counts the work of a batch's reads and writes, for quotas. It retains no argument.
type meteredBatch struct {
	batch     *layered.Batch
	workCount int64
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
	w.workCount += computeRecordWork(key, value)
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(output []byte) (int, error)
}

// encodeInto requires an output of record.SizeVT() bytes.
func encodeInto(output []byte, record encodable) {
	if _, err := record.MarshalToSizedBufferVT(output); err != nil {
		panic(fmt.Errorf("encode %T: %w", record, err)) // Generated encoders do not fail.
	}
}

func (w *meteredBatch) setRecord(key []byte, record encodable) {
	value := w.batch.Reserve(key, record.SizeVT())
	encodeInto(value, record)
	w.workCount += computeRecordWork(key, value)
}

func (w *meteredBatch) deleteKey(key []byte) {
	w.batch.Delete(key)
	w.workCount += computeRecordWork(key, nil)
}
