package relay

import (
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
)

// requestReceipt returns the RelayMessage.receipt_id for a message to the attachment of target, or 0 if onReceipt is nil.
func (r *Relay) requestReceipt(target *route, onReceipt backend.ReceiptFunc) uint64 {
	if onReceipt == nil {
		return 0
	}
	id := r.newID()
	target.link.receipts[id] = pendingReceipt{target, onReceipt}
	return id
}

type pendingReceipt struct {
	route     *route
	onReceipt backend.ReceiptFunc
}

func (l *link) receiveReceipts(ids []uint64, receipt sequencer.Receipt) {
	for _, id := range ids {
		if pending, isFound := l.receipts[id]; isFound {
			delete(l.receipts, id)
			pending.onReceipt(receipt)
		}
	}
}

// abandonReceipts ends the wait of the messages to an attachment that has ended, in no particular order.
func (l *link) abandonReceipts(ended *route) {
	for id, pending := range l.receipts {
		if pending.route == ended {
			delete(l.receipts, id)
			pending.onReceipt(sequencer.ReceiptLost)
		}
	}
}
