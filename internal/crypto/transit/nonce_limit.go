package transit

import (
	"math/rand/v2"
	"time"
)

// One key may encrypt 2^32 messages with random 96-bit nonces (NIST SP 800-38D, section 8.3). An exact count would need
// a write from every agent before its first encryption. So each encryption is a sample with the probability
// 1/EncryptionsPerSample, only samples are saved, and a version ends at MaxSampleCount of them: after 2^31
// encryptions on average. The probability of 2^32 encryptions with fewer samples is below 2^-200.
const (
	// EncryptionsPerSample is the mean number of encryptions between samples.
	EncryptionsPerSample = 1 << 22
	// MaxSampleCount is the number of samples at which a version encrypts no more.
	MaxSampleCount = 512
)

// UsesRandomNonces reports whether the key's encryptions must be counted.
func (s Spec) UsesRandomNonces() bool { return s.getFamily() == familyAEAD && !s.IsConvergent }

// DrawSamples returns how many of encryptionCount encryptions are samples.
func DrawSamples(encryptionCount int) (sampleCount int) {
	for range encryptionCount {
		if rand.Uint32N(EncryptionsPerSample) == 0 {
			sampleCount++
		}
	}
	return sampleCount
}

// GetSampleCount takes a number from GetFirstVersion to GetLatestVersion.
func (k *Key) GetSampleCount(number int) int { return k.getVersion(number).SampleCount }

// AddSamples adds sampleCount to the version with that number, if the key holds it, and rotates the key if its latest
// version has then reached MaxSampleCount.
func (k *Key) AddSamples(number, sampleCount int, now time.Time) error {
	if v := k.getVersion(number); v != nil {
		v.SampleCount += sampleCount
	}
	if k.GetSampleCount(k.GetLatestVersion()) < MaxSampleCount {
		return nil
	}
	return k.Rotate(now)
}
