package agent

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/server/transitstore"
)

const (
	// maxParsedKeyBytes bounds the values of the keys that stay parsed.
	maxParsedKeyBytes = 16 << 20
	// rotationRetryInterval is the time between attempts at one scheduled rotation.
	rotationRetryInterval = time.Minute
)

// drawSamples is a variable for tests, which cannot run millions of encryptions.
var drawSamples = transit.DrawSamples

// transitKeys is the transit engine's state. It caches no answer: each call reads the value of its key.
type transitKeys struct {
	mutex sync.Mutex
	// parsedByName holds the last value of each key, and parsedBytes the sum of all values that were added to it.
	parsedByName map[string]*parsedKey
	parsedBytes  int
	// unsavedSamples holds the results of transit.DrawSamples until a write has saved them.
	unsavedSamples map[keyVersionID]int
}

type keyVersionID struct {
	name    string
	version int
}

type parsedKey struct {
	value []byte
	key   *transit.Key
	// nextRotationTimeNs is the earliest time of the next attempt at a scheduled rotation.
	nextRotationTimeNs atomic.Int64
}

// parseKey returns the key that value holds, and parses it only if the last value under name was another.
func (k *transitKeys) parseKey(name string, value []byte) (*parsedKey, error) {
	k.mutex.Lock()
	parsed := k.parsedByName[name]
	k.mutex.Unlock()
	if parsed != nil && bytes.Equal(parsed.value, value) {
		return parsed, nil
	}
	key, err := transitstore.Parse(name, value)
	if err != nil {
		return nil, err
	}
	parsed = &parsedKey{value: value, key: key}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.parsedBytes += len(value); k.parsedByName == nil || k.parsedBytes > maxParsedKeyBytes {
		k.parsedByName, k.parsedBytes = map[string]*parsedKey{}, len(value)
	}
	k.parsedByName[name] = parsed
	return parsed, nil
}

// addUnsavedSamples adds sampleCount, which is negative after a write, and returns the sum.
func (k *transitKeys) addUnsavedSamples(id keyVersionID, sampleCount int) int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	sum := k.unsavedSamples[id] + sampleCount
	if sum <= 0 { // Concurrent calls can save a sample twice, which only advances a rotation.
		delete(k.unsavedSamples, id)
		return 0
	}
	if k.unsavedSamples == nil {
		k.unsavedSamples = map[keyVersionID]int{}
	}
	k.unsavedSamples[id] = sum
	return sum
}

// loadTransitKey returns the key called name, once all parameters are taken and resource is authorized. It first
// rotates a key whose auto_rotate_period has passed. The caller must not change the key.
func (c *call) loadTransitKey(resource, name string) (*transit.Key, error) {
	if err := c.parameters.checkAllTaken(); err != nil {
		return nil, err
	}
	secret, err := c.readEngineMaterial(resource, name)
	if err != nil {
		return nil, err
	}
	materialKey, now := c.mount.getMaterialKey(name), time.Now()
	parsed, err := c.agent.transit.parseKey(materialKey, secret.Value)
	if err != nil {
		return nil, err
	}
	next := parsed.nextRotationTimeNs.Load()
	if !parsed.key.IsRotationDue(now) || now.UnixNano() < next {
		return parsed.key, nil
	}
	if !parsed.nextRotationTimeNs.CompareAndSwap(next, now.Add(rotationRetryInterval).UnixNano()) {
		return parsed.key, nil
	}
	key, err := c.updateTransitKey(materialKey, func(key *transit.Key) error {
		if !key.IsRotationDue(now) { // Another agent has rotated it.
			return nil
		}
		return key.Rotate(now)
	})
	if c.restartTimeout(); err != nil { // The present version is safe, so the call continues with it.
		c.agent.logger.Warn("cannot rotate a transit key", "key", materialKey, "error", err)
		return parsed.key, nil
	}
	return key, nil
}

// updateTransitKey saves a change of materialKey as the engine. The changes of one agent take turns, so that they
// cause no conflicts.
func (c *call) updateTransitKey(materialKey string, change func(*transit.Key) error) (key *transit.Key, _ error) {
	session, err := c.agent.engine.getSession()
	if err != nil {
		return nil, err
	}
	err = c.runInKeyedQueue(c.agent.keyLocks, materialKey, func() (err error) {
		key, _, err = transitstore.Update(c.ctx, session, materialKey, change)
		return err
	})
	return key, convertEngineError(err)
}

// countEncryptions saves the samples among the call's encryptions. If that fails, they count in this agent's memory,
// and the call fails only once they exhaust their version.
func (t *transitCall) countEncryptions(materialKey string) error {
	if !t.key.GetSpec().UsesRandomNonces() {
		return nil
	}
	keys := &t.agent.transit
	for version, encryptionCount := range t.encryptionCounts {
		id, drawnCount := keyVersionID{materialKey, version}, drawSamples(encryptionCount)
		unsavedCount := keys.addUnsavedSamples(id, drawnCount)
		isExhausted := t.key.GetSampleCount(version)+unsavedCount >= transit.MaxSampleCount
		if drawnCount == 0 && !isExhausted {
			continue
		}
		switch _, err := t.updateTransitKey(materialKey, func(key *transit.Key) error {
			return key.AddSamples(version, unsavedCount, time.Now())
		}); {
		case err == nil:
			keys.addUnsavedSamples(id, -unsavedCount)
		case isExhausted:
			return newBadRequestError("version %d of %s has reached its limit of encryptions, and must be rotated: %v",
				version, materialKey, err)
		default:
			t.agent.logger.Warn("cannot save the count of encryptions", "key", materialKey, "error", err)
		}
	}
	return nil
}
