package tokenbucket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeAndRefundsRepayDebtButAccumulateNoCredit(t *testing.T) {
	var bucket Bucket
	now := time.Unix(1000, 0)
	require.Zero(t, bucket.GetDebt(now))
	bucket.ChargeCost(now, 3*time.Second)
	bucket.ChargeCost(now, 2*time.Second)
	bucket.RefundCost(time.Second)
	now = now.Add(time.Second)
	require.Equal(t, 3*time.Second, bucket.GetDebt(now))

	bucket.RefundCost(time.Hour)
	bucket.ChargeCost(now, time.Second)
	require.Equal(t, time.Second, bucket.GetDebt(now))

	now = now.Add(time.Hour)
	bucket.ChargeCost(now, time.Second)
	require.Equal(t, time.Second, bucket.GetDebt(now))
}
