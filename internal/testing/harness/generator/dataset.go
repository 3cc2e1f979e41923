package generator

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// Multiplication by an odd number is a bijection, so scrambled indexes and IDs stay unique.
	keyMultiplier            = 0x9e3779b1
	writeIDMultiplier        = 0x9e3779b97f4a7c15
	inverseWriteIDMultiplier = 0xf1de83e19937733d
	keyIDLength              = 8
	keyAlphabet              = "abcdefghijklmnopqrstuvwxyz234567"
	// stackKeyBytes is the longest key that BuildKey assembles on the stack.
	stackKeyBytes = 128
)

// Dataset derives key names from key indexes and values from write IDs, so neither is stored.
type Dataset struct {
	// Namespaces holds names of the form "company/namespace". Key i is in Namespaces[i%len].
	Namespaces []string
	seed       uint64
	keyLength  workload.Range
	valueSizes []workload.ValueSize
	sizeChoice weightedChoice
}

// NewDataset spreads the workload's namespaces over companies.
func NewDataset(definition *workload.Workload, companies []string) (*Dataset, error) {
	return NewDatasetWithOwners(definition, func(namespace int) string { return companies[namespace%len(companies)] })
}

// NewDatasetWithOwners takes the company of each namespace from getOwner.
func NewDatasetWithOwners(definition *workload.Workload, getOwner func(namespace int) string) (*Dataset, error) {
	dataset := &Dataset{seed: definition.Seed, keyLength: definition.KeyLength, valueSizes: definition.ValueSizes}
	for index := range *definition.NamespaceCount {
		namespace := fmt.Sprintf("%s/ns%d", getOwner(index), index)
		if minLength := len(namespace) + 1 + keyIDLength; definition.KeyLength.Min < minLength {
			return nil, fmt.Errorf("key_length.min is %d, but a key in namespace %s has at least %d bytes", definition.KeyLength.Min, namespace, minLength)
		}
		dataset.Namespaces = append(dataset.Namespaces, namespace)
	}
	var weights []float64
	for _, size := range definition.ValueSizes {
		weights = append(weights, size.Weight)
	}
	dataset.sizeChoice = newWeightedChoice(weights)
	return dataset, nil
}

// BuildKey returns the name of a key. Name order is unrelated to index order, so that hot keys are
// not neighbors in storage.
func (d *Dataset) BuildKey(index uint32) string {
	random := rand.NewPCG(^d.seed, uint64(index)*writeIDMultiplier)
	length := d.keyLength.Min + int(random.Uint64()%uint64(d.keyLength.Max-d.keyLength.Min+1))
	var scrambled [keyIDLength / 2]byte
	binary.BigEndian.PutUint32(scrambled[:], index*keyMultiplier)
	key := append(make([]byte, 0, stackKeyBytes), d.Namespaces[int(index)%len(d.Namespaces)]...)
	key = hex.AppendEncode(append(key, '/'), scrambled[:])
	for len(key) < length {
		key = append(key, keyAlphabet[random.Uint64()%uint64(len(keyAlphabet))])
	}
	return string(key)
}

// startValue returns the size of the value with this header, and the generator of its other bytes.
func (d *Dataset) startValue(header uint64) (size int, random rand.PCG) {
	random.Seed(d.seed, header)
	size = d.valueSizes[d.sizeChoice.findIndex(float64(random.Uint64()>>11)/(1<<53))].Bytes
	return size, random
}

// BuildValue returns the scrambled writeID followed by pseudorandom bytes.
func (d *Dataset) BuildValue(writeID uint64) []byte {
	header := writeID * writeIDMultiplier
	size, random := d.startValue(header)
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, (size+7)&^7), header)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

// IdentifyValue returns the write ID that generates exactly value, if there is one. It does not allocate.
func (d *Dataset) IdentifyValue(value []byte) (writeID uint64, isValid bool) {
	if len(value) < workload.MinValueBytes {
		return 0, false
	}
	header := binary.LittleEndian.Uint64(value)
	size, random := d.startValue(header)
	isValid = len(value) == size
	for value = value[8:]; isValid && len(value) >= 8; value = value[8:] {
		isValid = binary.LittleEndian.Uint64(value) == random.Uint64()
	}
	var lastWord [8]byte
	binary.LittleEndian.PutUint64(lastWord[:], random.Uint64())
	return header * inverseWriteIDMultiplier, isValid && bytes.HasPrefix(lastWord[:], value)
}
