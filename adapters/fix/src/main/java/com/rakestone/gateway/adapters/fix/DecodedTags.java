package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.fix.TagSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The tags that the decoders read. A message's other fields are only checked for their format. */
final class DecodedTags {
    static final int COMM_CURRENCY = 479;
    static final int MASS_CANCEL_RESPONSE = 531;

    private static final int[] COMMON_TAGS = {
        COMM_CURRENCY,
        MASS_CANCEL_RESPONSE,
        FIX42Tags.Account,
        FIX42Tags.AvgPx,
        FIX42Tags.BeginSeqNo,
        FIX42Tags.BusinessRejectRefID,
        FIX42Tags.ClOrdID,
        FIX42Tags.CommType,
        FIX42Tags.Commission,
        FIX42Tags.CumQty,
        FIX42Tags.CxlRejReason,
        FIX42Tags.CxlRejResponseTo,
        FIX42Tags.DeliverToCompID,
        FIX42Tags.DeliverToLocationID,
        FIX42Tags.DeliverToSubID,
        FIX42Tags.EndSeqNo,
        FIX42Tags.ExecID,
        FIX42Tags.ExecRefID,
        FIX42Tags.ExecRestatementReason,
        FIX42Tags.ExecTransType,
        FIX42Tags.ExecType,
        FIX42Tags.GapFillFlag,
        FIX42Tags.HeartBtInt,
        FIX42Tags.IDSource,
        FIX42Tags.LastMkt,
        FIX42Tags.LastPx,
        FIX42Tags.LastShares,
        FIX42Tags.LeavesQty,
        FIX42Tags.MsgSeqNum,
        FIX42Tags.MsgType,
        FIX42Tags.MultiLegReportingType,
        FIX42Tags.NewSeqNo,
        FIX42Tags.OnBehalfOfCompID,
        FIX42Tags.OnBehalfOfLocationID,
        FIX42Tags.OnBehalfOfSubID,
        FIX42Tags.OrdRejReason,
        FIX42Tags.OrdStatus,
        FIX42Tags.OrderID,
        FIX42Tags.OrderQty,
        FIX42Tags.OrigClOrdID,
        FIX42Tags.PossDupFlag,
        FIX42Tags.PossResend,
        FIX42Tags.Price,
        FIX42Tags.RefMsgType,
        FIX42Tags.RefSeqNum,
        FIX42Tags.ResetSeqNumFlag,
        FIX42Tags.SecurityID,
        FIX42Tags.SenderCompID,
        FIX42Tags.SenderLocationID,
        FIX42Tags.SenderSubID,
        FIX42Tags.Side,
        FIX42Tags.Symbol,
        FIX42Tags.TargetCompID,
        FIX42Tags.TargetLocationID,
        FIX42Tags.TargetSubID,
        FIX42Tags.TestReqID,
        FIX42Tags.Text,
        FIX42Tags.TimeInForce,
        FIX42Tags.TransactTime
    };

    /** Sessions share a set, and with it its cache lines. */
    private static final Map<Integer, TagSet> SETS_BY_LIQUIDITY_TAG = new ConcurrentHashMap<>();

    private DecodedTags() {}

    static TagSet getTags(int liquidityTag) {
        return SETS_BY_LIQUIDITY_TAG.computeIfAbsent(
                liquidityTag,
                tag -> new TagSet(IntStream.concat(IntStream.of(COMMON_TAGS), IntStream.of(tag))
                        .toArray()));
    }
}
