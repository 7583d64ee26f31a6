// A QuickFIX C++ acceptor that records every request and report in the format of venue.csv. It does not deduplicate.
// An IOC or FOK order fills at its limit price, and every other order rests.
//
// Usage: acceptor SETTINGS_FILE VENUE_CSV. It stops at the end of its standard input.

#include <quickfix/Application.h>
#include <quickfix/FileLog.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketAcceptor.h>

#include <chrono>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>

namespace {

namespace Tag = FIX::FIELD;

// The gateway's ClOrdID has 6 base-36 digits for the day and the strategy, then 13 for the client order ID.
constexpr int OWNER_LENGTH = 6;
constexpr int RADIX = 36;
constexpr int STRATEGY_COUNT = 65536;

unsigned long long parseStrategyId(const std::string& clOrdId) {
  return std::stoull(clOrdId.substr(0, OWNER_LENGTH), nullptr, RADIX) % STRATEGY_COUNT;
}

// A cancel that the gateway made itself has strategy 0, and no ID in the ledger.
std::string formatClientOrderId(const std::string& clOrdId) {
  bool hasId = !clOrdId.empty() && parseStrategyId(clOrdId) != 0;
  return hasId ? std::to_string(std::stoull(clOrdId.substr(OWNER_LENGTH), nullptr, RADIX)) : "";
}

struct Order {
  std::string currentId, account, symbol, side, quantity, price;
  bool isOpen;
};

class Venue : public FIX::NullApplication {
 public:
  explicit Venue(const char* ledgerPath) : ledger(ledgerPath) {
    ledger << "time_ns,venue,session,epoch,type,strategy,client_order_id,orig_client_order_id,account,symbol,side,"
              "quantity,price,execution_id\n";
  }

  void onLogon(const FIX::SessionID& id) override {
    sessionId = id;
    beginRow("LOGON") << ",,,,,,,,\n";
  }

  void fromApp(const FIX::Message& request, const FIX::SessionID& id) throw(
      FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::UnsupportedMessageType) override {
    sessionId = id;
    const std::string& type = request.getHeader().getField(Tag::MsgType);
    if (type == FIX::MsgType_NewOrderSingle) {
      submitOrder(request);
    } else if (type == FIX::MsgType_OrderCancelRequest || type == FIX::MsgType_OrderCancelReplaceRequest) {
      amendOrder(request, type == FIX::MsgType_OrderCancelRequest);
    } else {
      throw FIX::UnsupportedMessageType();
    }
  }

 private:
  static Order readOrder(const FIX::Message& request) {
    auto readText = [&](int tag) { return request.isSetField(tag) ? request.getField(tag) : ""; };
    return {readText(Tag::ClOrdID),  readText(Tag::Account), readText(Tag::Symbol), readText(Tag::Side),
            readText(Tag::OrderQty), readText(Tag::Price),   true};
  }

  void submitOrder(const FIX::Message& request) {
    auto order = std::make_shared<Order>(readOrder(request));
    ordersById[order->currentId] = order;
    recordRow("NEW", *order, "");
    recordRow("ACCEPTED", *order, "");
    sendReport(createReport(*order, FIX::ExecType_NEW, FIX::OrdStatus_NEW));
    if (request.getField(Tag::TimeInForce)[0] != FIX::TimeInForce_DAY) {
      order->isOpen = false;
      FIX::Message fill = createReport(*order, FIX::ExecType_TRADE, FIX::OrdStatus_FILLED);
      fill.setField(Tag::LastQty, order->quantity);
      fill.setField(Tag::LastPx, order->price);
      fill.setField(Tag::CumQty, order->quantity);
      recordRow("FILLED", *order, "", fill.getField(Tag::ExecID));
      sendReport(fill);
    }
  }

  void amendOrder(const FIX::Message& request, bool isCancel) {
    const std::string& targetId = request.getField(Tag::OrigClOrdID);
    Order requested = readOrder(request);
    recordRow(isCancel ? "CANCEL" : "REPLACE", requested, targetId);
    std::shared_ptr<Order> order = ordersById[targetId];
    if (!isCancel) {
      ordersById[requested.currentId] = order;
    }
    FIX::Message answer;
    if (!order || !order->isOpen) {
      recordRow(isCancel ? "CANCEL_REJECTED" : "REPLACE_REJECTED", requested, targetId);
      answer.getHeader().setField(Tag::MsgType, FIX::MsgType_OrderCancelReject);
      answer.setField(Tag::OrderID, "NONE");
      answer.setField(FIX::OrdStatus(FIX::OrdStatus_REJECTED));
      answer.setField(Tag::CxlRejResponseTo, isCancel ? "1" : "2");
      answer.setField(FIX::CxlRejReason(order ? FIX::CxlRejReason_TOO_LATE_TO_CANCEL : FIX::CxlRejReason_UNKNOWN_ORDER));
    } else if (isCancel) {
      order->isOpen = false;
      recordRow("CANCELED", *order, "");
      answer = createReport(*order, FIX::ExecType_CANCELED, FIX::OrdStatus_CANCELED);
    } else {
      recordRow("REPLACED", requested, order->currentId);
      *order = requested;
      answer = createReport(*order, FIX::ExecType_REPLACED, FIX::OrdStatus_NEW);
    }
    answer.setField(Tag::ClOrdID, requested.currentId);
    answer.setField(Tag::OrigClOrdID, targetId);
    sendReport(answer);
  }

  FIX::Message createReport(const Order& order, char executionType, char status) {
    FIX::Message report;
    report.getHeader().setField(Tag::MsgType, FIX::MsgType_ExecutionReport);
    report.setField(Tag::ClOrdID, order.currentId);
    report.setField(Tag::OrderID, order.currentId);
    report.setField(Tag::ExecID, std::to_string(++lastExecutionId));
    report.setField(FIX::ExecType(executionType));
    report.setField(FIX::OrdStatus(status));
    report.setField(Tag::Account, order.account);
    report.setField(Tag::Symbol, order.symbol);
    report.setField(Tag::Side, order.side);
    report.setField(Tag::LeavesQty, order.isOpen ? order.quantity : "0");
    report.setField(Tag::CumQty, "0");
    report.setField(Tag::AvgPx, "0");
    return report;
  }

  void sendReport(FIX::Message report) { FIX::Session::sendToTarget(report, sessionId); }

  // steady_clock is CLOCK_MONOTONIC, as is the clock of the strategies.
  std::ostream& beginRow(const char* type) {
    return ledger << std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count() << ','
                  << sessionId.getSenderCompID().getValue() << ",1,0," << type << ',';
  }

  void recordRow(const char* type, const Order& order, const std::string& targetId, const std::string& executionId = "") {
    const char* side = order.side == "1" ? "BUY" : order.side == "2" ? "SELL" : "SELL_SHORT";
    beginRow(type) << parseStrategyId(targetId.empty() ? order.currentId : targetId) << ','
                   << formatClientOrderId(order.currentId) << ',' << formatClientOrderId(targetId) << ',' << order.account
                   << ',' << order.symbol << ',' << side << ',' << order.quantity << ',' << order.price << ','
                   << executionId << '\n';
  }

  std::ofstream ledger;
  std::map<std::string, std::shared_ptr<Order>> ordersById;
  FIX::SessionID sessionId;
  long lastExecutionId = 0;
};

}  // namespace

int main(int argumentCount, char** arguments) {
  if (argumentCount != 3) {
    std::cerr << "Usage: acceptor SETTINGS_FILE VENUE_CSV\n";
    return 2;
  }
  FIX::SessionSettings settings(arguments[1]);
  Venue venue(arguments[2]);
  FIX::FileStoreFactory stores(settings);
  FIX::FileLogFactory logs(settings);
  FIX::SocketAcceptor acceptor(venue, stores, settings, logs);
  acceptor.start();
  std::cin.get();
  acceptor.stop();
}
