package fairqueue

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// item has a name of one letter.
type item struct {
	flow *Flow[item]
	name string
	cost int64
}

func newFlow(parent *Flow[item], quantum int64) *Flow[item] {
	flow := &Flow[item]{}
	flow.Attach(parent, Share{Quantum: quantum, MaxDebt: 5})
	return flow
}

func pushItems(flow *Flow[item], names string, cost int64) {
	for _, name := range strings.Split(names, "") {
		flow.PushBack(item{flow: flow, name: name, cost: cost})
	}
}

// serveItems returns the names in order of service.
func serveItems(root *Flow[item]) (names string) {
	for !root.IsEmpty() {
		next, position := root.Peek()
		next.flow.Charge(next.cost)
		next.flow.Remove(position)
		names += next.name
	}
	return names
}

func TestFlowsShareCostByQuantum(t *testing.T) {
	for name, test := range map[string]struct {
		firstQuantum, firstCost int64
		expected                string
	}{
		"equal":           {firstQuantum: 1, firstCost: 1, expected: "ababababbbbb"},
		"double quantum":  {firstQuantum: 2, firstCost: 1, expected: "aabaabbbbbbb"},
		"double cost":     {firstQuantum: 1, firstCost: 2, expected: "abbabbabbabb"},
		"cost above debt": {firstQuantum: 1, firstCost: 1 << 40, expected: "abbbbbbabbaa"},
	} {
		var root Flow[item]
		pushItems(newFlow(&root, test.firstQuantum), "aaaa", test.firstCost)
		pushItems(newFlow(&root, 1), "bbbbbbbb", 1)
		require.Equal(t, test.expected, serveItems(&root), name)
	}
}

func TestMoreChildrenGainParentNoShare(t *testing.T) {
	var root Flow[item]
	crowded := newFlow(&root, 1)
	for _, names := range []string{"aa", "bb", "cc"} {
		pushItems(newFlow(crowded, 1), names, 1)
	}
	pushItems(newFlow(newFlow(&root, 1), 1), "xxxx", 1)
	require.Equal(t, "axbxcxaxbc", serveItems(&root))
}

func TestIdleFlowKeepsDebtButNoCredit(t *testing.T) {
	var root Flow[item]
	first, second := newFlow(&root, 2), newFlow(&root, 2)
	for range 10 {
		pushItems(first, "a", 1)
		serveItems(&root)
	}
	pushItems(first, "aaaa", 1)
	pushItems(second, "bbbb", 1)
	require.Equal(t, "aabbaabb", serveItems(&root))

	first.Charge(4)
	pushItems(first, "aa", 1)
	pushItems(second, "bbbbbb", 1)
	require.Equal(t, "bbbbaabb", serveItems(&root))
}

func TestItemsOfFlowKeepTheirOrder(t *testing.T) {
	var root Flow[item]
	flow := newFlow(newFlow(&root, 1), 1)
	flow.Remove(flow.PushFront(item{flow: flow, name: "x"}))
	require.True(t, root.IsEmpty())
	pushItems(flow, "b", 1)
	removed := flow.PushBack(item{flow: flow, name: "x"})
	pushItems(flow, "c", 1)
	flow.PushFront(item{flow: flow, name: "a", cost: 1})
	flow.Remove(removed)
	require.Equal(t, "abc", serveItems(&root))
}

func TestItemTakesOneAllocationAtAnyDepth(t *testing.T) {
	var flows [5]Flow[int]
	for depth := 1; depth < len(flows); depth++ {
		flows[depth].Attach(&flows[depth-1], Share{Quantum: 1, MaxDebt: 1})
	}
	leaf := &flows[len(flows)-1]
	require.EqualValues(t, 1, testing.AllocsPerRun(100, func() { leaf.Remove(leaf.PushBack(1000)) }))
	require.True(t, flows[0].IsEmpty())
}
